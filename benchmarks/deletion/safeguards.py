"""Shows that the deletion seeds fail without each safeguard of the deletion log.

It builds one edited copy of the source, in which an environment variable removes one safeguard,
and runs the seeds for each until the first fails. The product has no such variable.

    python3 benchmarks/deletion/safeguards.py --seeds 0..10000
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY_DIRECTORY = ROOT / "target/tmp/safeguards"
CARGO_FLAGS = ["--quiet", "--target-dir", str(ROOT / "target")]
REPLICA = "crates/scheduler/src/deletion/replica.rs"
FOLLOWERS = "crates/scheduler/src/deletion/followers.rs"
FOLLOWER = "crates/scheduler/src/deletion/follower.rs"
REQUESTS = "crates/scheduler/src/deletion/requests.rs"
FENCE = "crates/protocol/src/deletion_fence.rs"
RECOVERY = "crates/store/src/disk/recovery.rs"
STORE = "crates/store/src/store/deletion.rs"

# Name, file, text and replacement. In a replacement, TEXT is the text, and REMOVED is an
# expression that is true when the safeguard is removed.
SAFEGUARDS = [
    (
        "recovery",
        REPLICA,
        "self.can_recover(round)",
        "(TEXT || REMOVED && !self.storage.get_state().origins.is_empty())",
    ),
    (
        "recovery-needs-listed-schedulers",
        REPLICA,
        "(self.find_listed_names()).is_some_and(|names| self.have_all_answered(&names, round))",
        "(REMOVED || TEXT)",
    ),
    (
        "only-recovered-answers-count",
        REPLICA,
        ".map(|peer| peer.progress.is_recovered",
        "TEXT || REMOVED",
    ),
    ("majority", REPLICA, "2 * recovered.count() > names.len()", "REMOVED || TEXT"),
    (
        "save-before-answer",
        REPLICA,
        "!self.is_writing && !self.storage.is_dirty()",
        "REMOVED || TEXT",
    ),
    (
        "joint-membership",
        REPLICA,
        "let mut memberships = state.memberships.clone();",
        "TEXT if REMOVED { memberships.clear(); }",
    ),
    (
        "new-connection-restarts-round",
        REPLICA,
        "self.restart_round();",
        "if !REMOVED { TEXT }",
    ),
    (
        "verification-reads-a-majority",
        FOLLOWERS,
        "&& replica.is_complete(round)",
        "&& replica.is_complete(if REMOVED { 1 } else { round })",
    ),
    (
        "followers-get-only-accepted-records",
        FOLLOWER,
        "let version = storage.get_accepted_version();",
        "TEXT let version = if REMOVED { storage.get_log().get_version() } else { version };",
    ),
    ("identity-on-disk", FOLLOWER, "Some(DataDirectory::Open(id))", "TEXT if !REMOVED"),
    (
        "majority-restart-needs-confirmation",
        REPLICA,
        "self.record_majority_restart(round);",
        "if !REMOVED { TEXT }",
    ),
    (
        "each-start-has-an-id",
        "crates/store/src/disk/memory.rs",
        "self.starts.push(DirectoryStart { id, revision: 0 });",
        "if !REMOVED || self.starts.is_empty() { TEXT }",
    ),
    (
        "starts-replace-their-history",
        FOLLOWERS,
        "replica.storage.replace_start(start);",
        "if !REMOVED { TEXT }",
    ),
    (
        "join-raises-generation",
        FOLLOWER,
        "generation = compute_next_generation(entry);",
        "if !(REMOVED && entry.is_some_and(RosterEntry::is_member)) { TEXT }",
    ),
    (
        "absent-workers-are-unconfirmed",
        REQUESTS,
        "for id in followers.list_absent_members(state)",
        "TEXT.into_iter().filter(|_| !REMOVED)",
    ),
    (
        "complete-needs-every-scheduler",
        REQUESTS,
        "open.list_unconfirmed_schedulers(replica)",
        "if REMOVED { Vec::new() } else { TEXT }",
    ),
    (
        "roster-is-saved",
        "crates/scheduler/src/deletion/storage.rs",
        "self.state.merge(&change.state);",
        "TEXT if REMOVED { self.state.roster.clear(); }",
    ),
    (
        "unverified-blocks-are-misses",
        STORE,
        "let is_unverified = !self.is_verified",
        "TEXT && !REMOVED",
    ),
    (
        "rejoining-needs-verification",
        "crates/worker/src/deletion_sync.rs",
        "if self.links.is_empty()",
        "TEXT && !REMOVED",
    ),
    (
        "no-write-before-verification",
        "crates/store/src/store/ssd_transfers.rs",
        "!self.is_verified",
        "(TEXT && !REMOVED)",
    ),
    (
        "no-caching-before-the-roster",
        STORE,
        "|| identity.is_converted",
        "TEXT || REMOVED",
    ),
    (
        "decommission-is-saved",
        STORE,
        "!identity.is_decommissioned",
        "(TEXT || REMOVED)",
    ),
    (
        "writes-raise-the-revision",
        "crates/store/src/purge.rs",
        "self.start_revision.has_new_writes = true;",
        "if !REMOVED { TEXT }",
    ),
    (
        "each-drive-has-an-entry",
        FOLLOWER,
        "other_ids.copied()",
        "TEXT.filter(|_| !REMOVED)",
    ),
    (
        "lost-drives-confirm-nothing",
        STORE,
        "self.drives .iter_working() .map(|(_, drive)| &drive.starts[..])",
        "self.drives.all.iter().filter(|drive| !drive.is_lost || REMOVED).map(|drive| &drive.starts[..])",
    ),
    (
        "erase-drive-before-log-start",
        RECOVERY,
        "disk.records.clear();",
        "if !REMOVED { TEXT }",
    ),
    (
        "erase-drive-of-another-cluster",
        RECOVERY,
        "(saved.log, *records) = Default::default();",
        "if REMOVED { saved.log = Default::default(); } else { TEXT }",
    ),
    (
        "apply-other-drives-records",
        RECOVERY,
        "is_behind[run.drive]",
        "TEXT && !REMOVED",
    ),
    ("erase-before-log-start", STORE, "log.ends_before(segment)", "TEXT && !REMOVED"),
    (
        "erase-for-another-cluster",
        STORE,
        "self.purge.forget_log(&mut self.drives); self.invalidate_blocks(self.list_extent_ids()",
        "TEXT.into_iter().filter(|_| !REMOVED).collect()",
    ),
    (
        "erase-before-confirming",
        "crates/store/src/purge.rs",
        "let is_due = round.is_some()",
        "TEXT && !REMOVED",
    ),
    (
        "erase-before-first-join",
        STORE,
        "self.invalidate_unwritten_blocks();",
        "if !REMOVED { TEXT }",
    ),
    (
        "complete-needs-confirmed-roster",
        REQUESTS,
        "state.is_roster_unconfirmed()",
        "TEXT && !REMOVED",
    ),
    (
        "adoption-needs-verification",
        "crates/worker/src/blocks/adoption.rs",
        "!store.is_verified()",
        "TEXT && !REMOVED",
    ),
    (
        "fence-after-truncation",
        FENCE,
        "!known.includes(&bounds.start)",
        "TEXT && !REMOVED",
    ),
    (
        "fence-before-truncation",
        FENCE,
        "!known.includes(&bounds.end)",
        "TEXT && !REMOVED",
    ),
]
SCHEDULER_TESTS = ["-p", "kvfleet-scheduler", "--lib", "deletion::"]
STORE_TESTS = ["-p", "kvfleet-store", "--test", "store", "drives::"]
# No seed has reached these cases, so tests script them.
SCRIPTED_SAFEGUARDS = {
    "recovery-needs-listed-schedulers": SCHEDULER_TESTS,
    "new-connection-restarts-round": SCHEDULER_TESTS,
    "join-raises-generation": SCHEDULER_TESTS,
    "erase-drive-before-log-start": STORE_TESTS,
    "erase-drive-of-another-cluster": STORE_TESTS,
    "apply-other-drives-records": STORE_TESTS,
}


def build_edited_copy() -> Path:
    """Returns the binary. It shares the compiled dependencies of the dev profile."""
    directory = COPY_DIRECTORY
    shutil.rmtree(directory, ignore_errors=True)
    for name in ["crates", "python", "src"]:
        shutil.copytree(ROOT / name, directory / name)
    shutil.copy(ROOT / "Cargo.lock", directory)
    manifest = (ROOT / "Cargo.toml").read_text()
    (directory / "Cargo.toml").write_text(
        manifest.replace('name = "kvfleet"', 'name = "kvfleet-edited"', 1)
    )
    for name, file, text, replacement in SAFEGUARDS:
        condition = f'std::env::var("REMOVED").is_ok_and(|name| name == "{name}")'
        source, match_count = re.subn(
            r"\s+".join(map(re.escape, text.split())),
            replacement.replace("REMOVED", condition).replace("TEXT", text),
            (directory / file).read_text(),
        )
        if match_count != 1:
            sys.exit(f"{file} has {text!r} {match_count} times, but must have it once")
        (directory / file).write_text(source)
    command = ["cargo", "build", *CARGO_FLAGS]
    subprocess.run(command, cwd=directory, check=True)
    return ROOT / "target/debug/kvfleet-edited"


def find_failure(command: list[str], name: str) -> str | None:
    """Returns the first line that reports a failed seed or test without the safeguard `name`."""
    if name in SCRIPTED_SAFEGUARDS:
        command = ["cargo", "test", *CARGO_FLAGS, *SCRIPTED_SAFEGUARDS[name]]
    environment = os.environ | {"REMOVED": name}
    with subprocess.Popen(
        command, cwd=COPY_DIRECTORY, env=environment, stdout=subprocess.PIPE, text=True
    ) as process:
        failures = (
            line.strip()
            for line in process.stdout or []
            if re.match(r"seed |(deletion|drives)::.*FAILED", line)
        )
        failure = next(failures, None)
        process.kill()
    return failure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0..10000")
    parser.add_argument("--jobs", default="3")
    parser.add_argument(
        "names", nargs="*", help="the safeguards to remove [default: each]"
    )
    arguments = parser.parse_args()
    command = [str(build_edited_copy()), "simulate", "--jobs", arguments.jobs]
    command += ["--deletion-seeds", arguments.seeds]
    print("with every safeguard: ", end="", flush=True)
    subprocess.run(command, check=True)
    undetected_count = 0
    for name in arguments.names or [entry[0] for entry in SAFEGUARDS]:
        failure = find_failure(command, name)
        undetected_count += failure is None
        print(f"without {name}: {failure or 'nothing fails'}", flush=True)
    sys.exit(undetected_count > 0)


if __name__ == "__main__":
    try:
        main()
    finally:
        # Cargo would otherwise take the edited crates for current ones.
        shutil.rmtree(COPY_DIRECTORY, ignore_errors=True)
