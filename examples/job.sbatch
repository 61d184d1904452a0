#!/bin/bash
# A job under Slurm that goes on when a node fails.
#
#     sbatch --nodes 16 --time 12:00:00 job.sbatch ./simulate in.h5
#
# If Slurm stops it, at its time limit say, and the site has not wiped the nodes' disks, it can go on
# from its last saved phase:
#
#     STORE=/tmp/epocharray-$USER-JOB_ID sbatch --nodelist THE_SAME job.sbatch ./simulate in.h5
#
#SBATCH --nodes 4
#SBATCH --ntasks-per-node 1
#SBATCH --exclusive
# Without this, Slurm ends the whole job when one of its nodes fails.
#SBATCH --no-kill
# A requeued job would get other nodes, whose disks don't have the store.
#SBATCH --no-requeue
set -eu

store=${STORE:-/tmp/epocharray-$USER-$SLURM_JOB_ID} # On each node's own disk.
secret=$HOME/.epocharray-secret                     # In a folder that all nodes see.
[[ -e $secret ]] || (umask 077 && od -An -N32 -tx8 /dev/urandom > "$secret")
export -n STORE WORKERS CACHE # They may change for a resume, which compares the environment.
# A log for each node, since srun cuts long lines up when it merges them.
logs=epocharray-$SLURM_JOB_ID${SLURM_RESTART_COUNT:+-$SLURM_RESTART_COUNT}
mkdir "$logs"

# The first three options of srun keep this step running when a node fails, whatever the site's
# defaults are. A new store has nothing to resume, so --resume does no harm the first time.
srun --no-kill --kill-on-bad-exit=0 --wait=0 --output "$logs/%N.log" \
  epocharray run --workers-per-host "${WORKERS:-8}" --cache "${CACHE:-1GiB}" \
  --dir "$store" --secret-file "$secret" --resume --report "$logs/report.html" -- "$@"
