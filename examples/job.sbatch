#!/bin/bash
# A job under Slurm that goes on when a node fails, and from one allocation to the next.
#
#     sbatch --nodes 16 --time 12:00:00 job.sbatch ./simulate in.h5
#
# Before its time is up it takes a checkpoint, and puts itself back into the queue. It then goes on
# from there, on whatever nodes it gets. To go on by hand, after scancel say:
#
#     CHECKPOINTS=checkpoints-JOB_ID sbatch --nodes 8 job.sbatch ./simulate in.h5
#
#SBATCH --nodes 4
#SBATCH --ntasks-per-node 1
#SBATCH --exclusive
# Without this, Slurm ends the whole job when one of its nodes fails.
#SBATCH --no-kill
# So many seconds before the time limit. Allow for two checkpoints: the logs say how long one takes.
#SBATCH --signal USR1@600
#SBATCH --requeue
#SBATCH --open-mode append
set -eu

allocation=$SLURM_JOB_ID${SLURM_RESTART_COUNT:+-$SLURM_RESTART_COUNT}
# The store lies on each node's own disk. A /tmp that is in memory would lose it with the power.
for disk in /tmp/ /var/tmp/ none; do
  [[ $(stat -f -c %T "$disk" 2>&1) == @(tmpfs|ramfs) ]] || break
done
if [[ $disk == none && -z ${STORE:-} ]]; then
  echo "The nodes' temporary folders are in memory. Set STORE to a folder on their own disks." >&2
  exit 2
fi
store=${STORE:-${disk}epocharray-$USER-$allocation}
checkpoints=${CHECKPOINTS:-checkpoints-$SLURM_JOB_ID} # These two in folders that all nodes see.
secret=$HOME/.epocharray-secret
[[ -e $secret ]] || (umask 077 && od -An -N32 -tx8 /dev/urandom > "$secret")
# A log for each node, since srun cuts long lines up when it merges them.
logs=epocharray-$allocation
mkdir "$logs"

# This file names the last allocation's nodes and store, for as long as that store may be ahead of
# the checkpoints, as after a preemption.
unsaved=epocharray-$SLURM_JOB_ID.unsaved
nodes=${SLURM_JOB_NODELIST:-$allocation}
stores=${disk}epocharray-$USER-$SLURM_JOB_ID
parked=epocharray-$SLURM_JOB_ID.stores
# These options keep a step running when a node fails or ends early, whatever the site's defaults.
on_each_node() { srun --no-kill --kill-on-bad-exit=0 --wait=0 "$@"; }
# On one node: moves the earlier stores to the shared folder, since the job may need their room.
# A store is whole under its name in one place or both, wherever this is cut off.
park='umask 077
for old in "$0" "$0"-[0-9]*; do
  [ -d "$old" ] || continue
  to=$1/$SLURMD_NODENAME/${old##*/}
  if mkdir -p "${to%/*}" && rm -rf -- "$to" "$to.partial" "$0.moved" &&
    cp -aT "$old" "$to.partial" && mv -T "$to.partial" "$to" && sync -f "$to" &&
    mv -T "$old" "$0.moved"; then
    echo "$SLURMD_NODENAME: moved $old to $to, since it may be ahead of the checkpoints." \
      "It is removed after the next stop at a checkpoint. Or remove it once the job has finished."
  else
    echo "$SLURMD_NODENAME: could not move $old to $to. It stays, and takes room."
  fi
  rm -rf -- "$to.partial" "$0.moved"
done'
if [[ -z ${STORE:-} ]]; then
  if [[ -e $unsaved ]]; then
    # Go on from that store on the same nodes, if any still has its part. Otherwise keep it.
    if read -r last_nodes last_store < "$unsaved" && [[ $last_nodes == "$nodes" ]] &&
      ! on_each_node test ! -d "$last_store"; then
      store=$last_store
    else
      on_each_node sh -c "$park" "$stores" "$parked" || true
    fi
  elif [[ $allocation != "$SLURM_JOB_ID" ]]; then
    # This job's earlier stores would only take room.
    on_each_node sh -c 'rm -rf -- "$0" "$0.moved" "$0"-[0-9]*' "$stores" || true
    rm -rf -- "$parked"
  fi
  echo "$nodes $store" > "$unsaved"
  sync "$unsaved"
fi

# If no node has the folder yet, the job need not wait for one that is late.
options=()
if [[ $store == "$stores${allocation#"$SLURM_JOB_ID"}" ]] || on_each_node test ! -e "$store"; then
  options+=(--new)
fi

# Whether Slurm has ended the allocation with this job id, count of requeues and cluster.
has_ended() {
  [[ -n ${1:-} && ${3:-} == "${SLURM_CLUSTER_NAME:-}" ]] || return 1
  if [[ $1 == "$SLURM_JOB_ID" ]]; then
    (($2 < ${SLURM_RESTART_COUNT:-0}))
    return
  fi
  case $(squeue --noheader --states all --jobs "$1" --format %T 2>&1) in
    BOOT_FAIL | CANCELLED | COMPLETED | DEADLINE | FAILED | NODE_FAIL | OUT_OF_MEMORY | TIMEOUT | \
      *'Invalid job id'*) ;;
    *) return 1 ;;
  esac
}
# The last head of the checkpoints stays open if its job did not stop at one. If that job is dead,
# this one may go back to the checkpoint. It does so only if it can't open that job's store.
head=$(ls "$checkpoints" 2>/dev/null | sed -n 's/^head-\([0-9]*\)$/\1/p' | sort -n | tail -n 1)
if [[ -n $head ]] && grep -qx 'state open' "$checkpoints/head-$head"; then
  read -ra holder <<< "$(sed -n 's/^allocation //p' "$checkpoints/head-$head")"
  if has_ended "${holder[@]}"; then options+=(--abandon-store "$head"); fi
fi

# One task of a job array has the id of the whole array.
task=${SLURM_ARRAY_JOB_ID:+${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID}
task=${task:-$SLURM_JOB_ID}
logs_say() { grep -qs "$1" "$logs"/*.log; }

# If the checkpoint fails or is too slow, the job runs into its time limit. One that has saved no
# checkpoint at all could repeat the same work for ever, so it waits for `scontrol release`.
requeue_at_time_limit() {
  logs_say 'SIGUSR1: the job will take a checkpoint' || return 0
  [[ $(squeue --noheader --states all --jobs "$task" --format %r) == TimeLimit ]] || return 0
  if logs_say 'checkpoint .* is saved'; then
    scontrol requeue "$task"
  else
    scontrol requeuehold "$task"
  fi
}
trap requeue_at_time_limit EXIT

# Uncomment this to outlast two nodes that fail at once. The job then gives up what it has saved
# since its last checkpoint, and goes on from there on the nodes that are left.
# options+=(--may-go-back)

# The run has a name, so the same command begins it and goes on with it.
status=0
on_each_node --output "$logs/%N.log" \
  epocharray run --workers-per-host "${WORKERS:-8}" --cache "${CACHE:-1GiB}" \
  --dir "$store" --checkpoint "$checkpoints" --run "${RUN:-batch}" "${options[@]}" \
  --secret-file "$secret" --report "$logs/report.html" \
  --may-differ CACHE,CHECKPOINTS,RUN,STORE,WORKERS -- "$@" || status=$?

# srun exits with its tasks' highest code, which may be that of a node that failed long ago.
if ((status == 75)) || { ((status > 0)) && logs_say '^epocharray: stopped by SIGUSR1'; }; then
  rm -f "$unsaved"
  scontrol requeue "$task"
elif ((status == 0)); then
  rm -f "$unsaved"
fi
exit "$status"
