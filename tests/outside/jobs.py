"""The jobs of the check: which faults strike which shape of cluster."""

import collections

Shape = collections.namedtuple("Shape", "hosts workers threads block style tls ipv6",
                               defaults=[False])
SHAPES = {
    "five": Shape(5, 2, 2, 16384, "phases", False),
    "three": Shape(3, 2, 3, 65536, "loop", True),
    "four": Shape(4, 1, 4, 4096, "loop", False),
    "crowded": Shape(3, 3, 2, 4096, "phases", True),
    "six": Shape(6, 3, 1, 16384, "loop", False),
    "two": Shape(2, 2, 2, 16384, "phases", False),
    "small": Shape(3, 1, 2, 16384, "loop", False),
    "threads": Shape(3, 2, 12, 4096, "phases", False),
    "threads_tls": Shape(2, 2, 12, 16384, "loop", True),
    "ipv6": Shape(3, 2, 2, 16384, "phases", True, True),
    "eight": Shape(8, 1, 1, 16384, "phases", False),
    "passes": Shape(3, 2, 2, 16384, "passes", False),
    "passes_five": Shape(5, 1, 3, 4096, "passes", True),
    "passes_lean": Shape(4, 2, 1, 65536, "passes", False),
}

# Without `faults`, a job goes through all of FAULTS in a random order.
Job = collections.namedtuple("Job", "name seed shape faults start",
                             defaults=[(), "blackout_at_the_start"])

REOPENINGS = ["lose_every_member", "lose_every_member_and_a_host",
              "lose_every_member_beside_an_old_disk", "reopen_a_sound_store"]
RETURNS = ["pause_a_member_across_a_reopening", "pause_amid_hits_across_a_reopening",
           "wake_a_member_amid_hits_after_a_reopening", "list_a_host_of_the_old_ledger"]
GROUPS = {  # Each group is a job on each of its shapes.
    "interrupted": (["two", "three", "five"], ["interrupt_reopening"] * 2),
    "returns": (["two", "small", "four"], RETURNS),
    "mistakes": (["two", "small", "six"], ["run_the_old_command_after_a_reopening",
                                           "restore_a_disk_from_before_a_reopening",
                                           "wake_amid_hits_beside_the_old_ledger"]),
    "ledger": (["two", "three", "five", "six"], REOPENINGS),
    "folders": (["three", "four"], ["remove_live_folder", "rename_live_folder",
                                    "replace_live_folder", "overwrite_live_folder"]),
    "files": (["crowded", "four"], [
        "remove_live_blocks", "replace_live_blocks", "truncate_live_blocks",
        "remove_live_manifests", "truncate_live_manifests", "truncate_and_regrow_live_blocks"]),
    "stores": (["three", "four", "five"], [
        "remove_live_store", "rename_live_store", "rename_every_live_store_and_back"]),
    "blocks": (["three", "five"], ["return_with_empty_blocks", "return_without_blocks",
                                   "return_with_half_the_blocks", "return_with_hollow_blocks"]),
    "scrub": (["three", "four"], ["scribble_silently", "misplace_silently"]),
    "reads": (["three", "five"], ["fail_reads_for_good", "fail_reads_and_lose_another",
                                  "fail_reads_everywhere"]),
    "export": (["two"], ["export_after_a_blackout"] * 8 + ["export_beside_the_job"] * 2),
    "etcd": (["three", "crowded", "four"], ["cut_from_etcd_and_wipe"] * 2),
    "moments": (["two", "small"], ["lose_every_member_and_a_host"] * 10),
    "hangs": (["small", "four"], ["hang_disk"] * 6),
    "neighbours": (["crowded", "threads", "threads_tls"], [
        "stutter", "pause_one_worker", "kill_workers_in_turn", "kill_beside_a_paused_worker",
        "stutter", "pause_about_the_timeout"]),
    "losses": (["eight"], ["pause_two_members", "lose_members_down_to_three", "wipe", "blackout"]),
    "away": (["eight"], ["return_after_the_members_were_lost", "lose_members_down_to_three"]),
    "members": (["five"], ["pause_two_members", "blackout_and_a_member_stays_away",
                           "kill_a_launcher_while_a_member_is_away", "kill_every_launcher"]),
    "empty": (["small", "five"], [
        "start_most_hosts_without_their_disks", "leave_new_in_the_script", "kill_every_launcher"]),
    "restarts": (["small"], ["kill_etcd_while_a_member_is_away",
                             "stop_and_resume_while_a_member_is_away",
                             "kill_a_launcher_while_a_member_is_away"]),
    "addresses": (["ipv6"], ["crash", "cut", "wipe", "kill_launcher", "lose_every_member"]),
    "end": (["small"], ["kill_a_hosts_workers_once_they_have_left"]),
}
# In passes.cc, a suspended item takes the bait of a fault "amid hits".
PASSES = {
    "suspended": ["kill_a_suspended_item", "pause_amid_hits", "kill_beside_a_suspended_item",
                  "cut_amid_hits", "wipe_a_suspended_item", "stop_a_suspended_item",
                  "blackout_of_a_suspended_item", "suspend_amid_hits", "stutter",
                  "kill_workers_in_turn"],
    "loops": ["pause_long", "crash", "pause_one_worker", "stop_and_resume", "wipe", "storm",
              "throw_and_resume", "lose_every_member", "add_machine_and_lose_another",
              "blackout_during_recovery", "old_disk", "pause_about_the_timeout"],
}
# A job's seed follows from its place in the list, so new groups go here.
LATER_GROUPS = {
    "replays": (["small", "five"], ["replay_datagrams"]),
    "datagrams": (["four", "five"], ["forge_datagrams", "delay_datagrams", "drop_datagrams"]),
    "stranger": (["small", "three"], ["stranger_sends_datagrams_as_its_own",
                                      "stranger_floods_with_datagrams"]),
    "overlaps": (["passes", "passes_five", "passes_lean"], [
        "overlap_saves", *PASSES["suspended"], "kill_beside_a_suspended_item", "pause_long"]),
    "backups": (["crowded", "five"], ["place_backups", *["wipe"] * 3, "wipe_two_in_turn"]),
    "voters": (["four"], ["pause_a_member_and_lose_another_for_good"] * 2
               # Only two of the first hosts are left, so the job must be started with the new list.
               + ["stop_and_resume", "pause_a_member_and_lose_another_for_good",
                  "blackout_and_a_member_stays_away"]),
    "joins": (["four", "passes_lean"], ["pause_two_members_after_a_join"]),
    "twice": (["passes", "passes_five"],
              ["overlap_saves", *["pause_an_item_while_another_worker_runs_it"] * 2]),
    "pages": (["small", "five"], ["misplace_a_members_pages"] * 8),
}
SLOWNESS = {
    "slow": ["dead_connections", "crawling_connections", "slow_link", "slow_disk",
             "slow_processor", "lost_replies", "resend_sums", "kills_and_cuts_amid_slowness"],
    "detours": ["wipe_after_moves", "wipe_after_resends", "wipe_after_moves",
                "blackout_and_wipe_after_moves"] * 2,
}
# Slow hosts leave their items to others, or hand them back.
PACE = ["slow_processor", "kills_and_cuts_amid_slowness", "slow_link", "overlap_saves",
        "slow_processor", "kills_and_cuts_amid_slowness"]


def random_jobs(first_seed):
    shapes = list(SHAPES)[:5]
    return [Job(f"random-{seed}", seed, shapes[seed % len(shapes)])
            for seed in range(first_seed, first_seed + len(shapes))]


def aimed_jobs(seed):
    jobs = [Job(f"aimed-{group}-{shape}", 0, shape, faults)
            for group, (shapes, faults) in GROUPS.items() for shape in shapes]
    jobs += [Job(f"aimed-{start}-{shape}", 0, shape, ["blackout"], start)
             for start in ("late_programs", "late_launchers") for shape in ("two", "crowded")]
    jobs += [Job(f"aimed-new-{shape}", 0, shape, ["wipe", "blackout"], "new_without_the_first_host")
             for shape in ("small", "five")]
    jobs += [Job(f"aimed-{group}-{shape}", 0, shape, faults) for group, faults in PASSES.items()
             for shape in ("passes", "passes_five", "passes_lean")]
    jobs += [Job("aimed-replacing-four", 0, "four", ["pause_a_member_and_lose_another"] * 3)]
    jobs += [Job(f"aimed-successor-{shape}", 0, shape,
                 ["begin_a_new_job_after_one_died_in_a_recovery"] * 2) for shape in ("five", "crowded")]
    jobs += [Job(f"aimed-{group}-{shape}", 0, shape, faults)
             for group, (shapes, faults) in LATER_GROUPS.items() for shape in shapes]
    jobs += [Job(f"aimed-first-{shape}", 0, shape, ["pause_two_members_after_a_restart"] * 2,
                 "two_members_pause") for shape in ("five", "eight")]
    jobs += [Job("aimed-answer-small", 0, "small", ["kill_rank_0s_workers_once_they_have_left"])]
    jobs += [Job(f"aimed-{group}-{shape}", 0, shape, faults) for group, faults in SLOWNESS.items()
             for shape in ("three", "four", "five", "eight")]
    jobs += [Job(f"aimed-pace-{shape}", 0, shape, PACE) for shape in ("passes_five", "passes_lean")]
    return [job._replace(seed=seed + 100 + n) for n, job in enumerate(jobs)]


def short_jobs(seed):
    """These are part of `make test`."""
    return [
        Job("short-folder", seed, "small", ["remove_live_folder"], "late_programs"),
        Job("short-blocks", seed, "small", ["return_with_empty_blocks", "pause_amid_hits"]),
        Job("short-reads", seed, "small", ["fail_reads_for_good"]),
        Job("short-ledger", seed, "two", ["lose_every_member_and_a_host"]),
        Job("short-passes", seed, "passes", ["kill_a_suspended_item", "pause_amid_hits"]),
    ]
