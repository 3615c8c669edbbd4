//! Which disks count as current after a restart.

use std::path::Path;
use std::process::Command;

use super::*;

/// Until it calls `exec`, another test's child process shares a directory's lock.
static PROCESS_MUTEX: parking_lot::Mutex<()> = parking_lot::Mutex::new(());

impl Schedulers {
    /// Returns the disk of a scheduler after SIGTERM.
    pub(super) fn stop_scheduler(&mut self, node: usize) -> SavedLog<SchedulerMetadata> {
        let write = self.services[node].take_final_write().unwrap();
        self.disks[node].apply_write(&write);
        self.disconnect_scheduler(node);
        self.disks[node].clone()
    }

    /// Restarts scheduler 1, lets it reach only `peers`, and returns whether it accepts deletions.
    pub(super) fn restart_with_peers(
        &mut self,
        disk: SavedLog<SchedulerMetadata>,
        peers: &[usize],
    ) -> bool {
        self.disconnect_scheduler(1);
        (self.messages).retain(|&(sender, receiver), _| sender != 1 && receiver != 1);
        self.restart_scheduler(1, disk);
        peers.iter().for_each(|&peer| self.connect_pair(1, peer));
        self.run_ticks();
        self.services[1].get_status().obstacle.is_none()
    }

    /// Returns three schedulers, of which the last is cut off.
    fn start_without_third() -> Self {
        let mut schedulers = Self::start_confirmed(3);
        schedulers.disconnect_scheduler(2);
        schedulers
    }
}

#[test]
fn a_stopped_scheduler_counts_again_while_another_is_down_and_a_crashed_one_does_not() {
    let mut schedulers = Schedulers::start_without_third();
    for _ in 0..2 {
        let disk = schedulers.stop_scheduler(1);
        assert!(schedulers.restart_with_peers(disk, &[0]));
        assert_eq!(schedulers.request_deletion().unconfirmed_schedulers, ["2"]);
    }
    assert!(!schedulers.restart_with_peers(schedulers.disks[1].clone(), &[0]));
}

#[test]
fn a_snapshot_of_an_earlier_stop_does_not_count() {
    // Scheduler 2 has met no process since that stop, and lacks the deletion.
    for peer in [0, 2] {
        let mut schedulers = Schedulers::start_without_third();
        let snapshot = schedulers.stop_scheduler(1);
        assert!(schedulers.restart_with_peers(snapshot.clone(), &[0]));
        schedulers.request_deletion();
        schedulers.stop_scheduler(1);
        assert!(!schedulers.restart_with_peers(snapshot, &[peer]), "{peer}");
    }
}

#[test]
fn an_empty_disk_counts_as_lost_after_a_second_restart() {
    let mut schedulers = Schedulers::start_without_third();
    schedulers.restart_with_peers(SavedLog::default(), &[0]);
    assert!(schedulers.disks[1].metadata.has_cluster());
    schedulers.restart_with_peers(schedulers.disks[1].clone(), &[0]);
    schedulers.restart_scheduler(2, SavedLog::default());
    (0..2).for_each(|peer| schedulers.connect_pair(2, peer));
    schedulers.run_ticks();
    assert!(schedulers.request_deletion().is_roster_unconfirmed);
}

#[test]
fn a_new_log_reaches_a_peer_only_after_its_creator_has_saved_it() {
    let mut schedulers = Schedulers::start(2);
    (0..2).for_each(|node| schedulers.restart_scheduler(node, SavedLog::default()));
    schedulers.connect_ranked_peer(0, 1, Role::Scheduler, None);
    schedulers.connect_peer(1, 0, Role::Scheduler);
    schedulers.deliver_messages(|_, _| true);
    let creator = &mut schedulers.services[0];
    creator.set_scheduler_count(1);
    creator.handle_tick(Timestamp::ZERO);
    assert!(creator.poll_write().unwrap().get_metadata().has_cluster());
    schedulers.run_ticks();
    assert!(!schedulers.disks[1].metadata.has_cluster());

    schedulers.services[0].finish_write(Timestamp::ZERO);
    schedulers.run_ticks();
    assert!(schedulers.disks[1].metadata.has_cluster());
}

/// Saves `change` in `directory`, and returns whether its log counted as lost.
fn save_change(directory: &Path, change: fn(&mut LogStorage)) -> bool {
    let get_log_length = || directory.join("kvfleet-v3.log").metadata().unwrap().len();
    let initial_length = get_log_length();
    let (mut directory, saved) = LogDirectory::open(directory).unwrap();
    assert!(
        get_log_length() <= initial_length,
        "a start needs free space"
    );
    let mut storage = LogStorage::new(1, Timestamp::ZERO, Duration::from_secs(1), saved);
    change(&mut storage);
    directory.save_write(&storage.take_write(None)).unwrap();
    storage.has_lost_disk()
}

/// Runs `backup_command`, saves a join or a deletion in `data`, and runs `command`.
fn check_file_operations(backup_command: &str, command: &str, is_lost: bool) {
    let _guard = PROCESS_MUTEX.lock();
    let changes: [fn(&mut LogStorage); 2] = [LogStorage::raise_roster_version, |storage| {
        storage.append_record(CacheScope::default())
    }];
    for change in changes {
        let root = tempfile::TempDir::new().unwrap();
        let directory = root.path().join("data");
        let run_command = |command| {
            let status = Command::new("sh")
                .args(["-c", command])
                .current_dir(&root)
                .status();
            assert!(status.unwrap().success(), "{command}");
        };
        let write = Schedulers::start_confirmed(1).disks.remove(0).into_write();
        LogDirectory::open(&directory)
            .unwrap()
            .0
            .save_write(&write)
            .unwrap();
        assert_eq!(
            changes.map(|change| save_change(&directory, change)),
            [false; 2]
        );
        // File times advance in steps of up to 10 ms.
        run_command("sleep 0.05");
        run_command(backup_command);
        save_change(&directory, change);
        run_command(command);
        assert_eq!(
            [(); 2].map(|()| save_change(&directory, change)),
            [is_lost; 2],
            "{command}"
        );
    }
}

#[test]
fn a_restore_counts_as_a_lost_disk_and_other_file_operations_do_not() {
    for (command, is_lost) in [
        ("true", false),
        (
            "chmod -R g+rw data && chown -R $(id -u) data && touch data/*",
            false,
        ),
        ("cp -al data links && mv data moved && mv moved data", false),
        ("rm -r data && cp -a backup data", true),
        ("rm -r data && mv backup data", true),
        ("cp -a backup/. data", true),
        ("cp -a backup/*.log data", true),
        ("rm data/* && cp -a backup/*.log data", true),
        ("truncate --size=-1 data/*.log", true),
    ] {
        check_file_operations("cp -a data backup", command, is_lost);
    }
}

#[test]
fn a_restore_of_hard_links_counts_as_a_lost_disk() {
    check_file_operations("cp -al data backup", "rm -r data && mv backup data", true);
}

#[test]
fn hard_links_in_the_original_directory_count_as_a_lost_disk_if_their_log_is_behind() {
    let restore_command = "rm data/* && mv backup/* data";
    check_file_operations("cp -al data backup", restore_command, false);
    // Like a compaction, the second command separates the backup's log from the current one.
    let backup_command = "cp -al data backup && cp --remove-destination data/*.log backup";
    check_file_operations(backup_command, "true", false);
    check_file_operations(backup_command, restore_command, true);
}

#[test]
fn a_return_from_a_copy_to_the_original_directory_counts_as_a_lost_disk() {
    let backup_command = "mv data original && cp -a original data";
    check_file_operations(backup_command, "rm -r data && mv original data", true);
}

#[test]
fn a_move_or_a_backup_of_a_stopped_scheduler_does_not_count_as_a_lost_disk() {
    for command in [
        "mv data moved && mv moved data",
        "cp -a data backup",
        "cat data/*.log > /dev/null && sleep 0.05 && chown -R $(id -u) data",
        "chmod 700 data && touch pid",
    ] {
        check_file_operations("true", &format!("sleep 0.05 && {command}"), false);
    }
}

/// Runs a copy of `data`, renames the original back, runs `command`, and expects a lost disk.
fn check_return_to_original(command: &str) {
    check_file_operations(
        "mv data original && cp -a original data && sleep 0.05",
        &format!("rm -r data && mv original data && sleep 0.05 && {command}"),
        true,
    );
}

#[test]
fn a_chown_a_chmod_or_a_backup_does_not_hide_a_return_to_the_original_directory() {
    for command in [
        "chown -R $(id -u) data",
        "chmod -R g+rw data",
        "chmod 700 data",
        "cp -a data backup",
        "touch pid",
        "chown -R $(id -u) data && touch pid",
        "chown -R $(id -u) data && sleep 0.05 && cp -a data backup",
        "chown -R $(id -u) data && sleep 0.05 && cat data/*.log > /dev/null",
    ] {
        check_return_to_original(command);
    }
}

#[test]
fn a_backup_that_renews_the_access_time_does_not_hide_a_return_to_the_original_directory() {
    // As if the copy were a day old. The second `touch` makes the first precede the last use.
    let backup_command = "mv data original && cp -a original data \
        && touch -a -d '2 days ago' original/*.log && touch original && sleep 0.05";
    let command = "rm -r data && mv original data && sleep 0.05 && cp -a data backup";
    check_file_operations(backup_command, command, true);
}

/// Known issue: the file times equal those of a directory that a scheduler used after its rename.
#[test]
#[should_panic(expected = "left: [false, false]")]
fn a_return_to_the_original_directory_is_noticed_after_a_change_of_its_entries() {
    check_return_to_original("touch data/note");
}

/// Known issue: the file times equal those of a directory that was only moved.
#[test]
#[should_panic(expected = "left: [false, false]")]
fn a_return_to_an_original_directory_that_was_not_read_is_noticed() {
    // The stand-in is not a copy of the original's present log.
    check_file_operations(
        "mv data original && mkdir data && touch data/kvfleet-v3.log",
        "rm -r data && mv original data",
        true,
    );
}

/// Known issue: the file times equal those after a return to the original directory and a backup.
#[test]
#[should_panic(expected = "left: [true, true]")]
fn a_chmod_before_a_backup_does_not_count_as_a_lost_disk() {
    let command = "sleep 0.05 && chmod 700 data && sleep 0.05 && cp data/*.log backup";
    check_file_operations("true", command, false);
}

/// Known issue: the file times equal those after a return to the original directory and `chown -R`.
#[test]
#[should_panic(expected = "left: [true, true]")]
fn a_chown_after_a_backup_and_a_change_of_the_parent_does_not_count_as_a_lost_disk() {
    let commands = [
        "true",
        "cp -a data backup",
        "touch pid",
        "chown -R $(id -u) data",
    ];
    check_file_operations("true", &commands.join(" && sleep 0.05 && "), false);
}

/// Known issue: a read, a change of the parent and a change of the directory count in any order.
#[test]
#[should_panic(expected = "left: [true, true]")]
fn a_chmod_after_a_backup_does_not_count_as_a_lost_disk() {
    let command = "sleep 0.05 && cp -a data backup && sleep 0.05 && chmod 700 data";
    check_file_operations("true", command, false);
}

/// Known issue: as above, with the change of the parent last.
#[test]
#[should_panic(expected = "left: [true, true]")]
fn a_change_of_the_parent_after_a_backup_and_a_chown_does_not_count_as_a_lost_disk() {
    let command =
        "sleep 0.05 && cp -a data backup && sleep 0.05 && chown -R $(id -u) data && touch pid";
    check_file_operations("true", command, false);
}

#[test]
fn a_copied_log_of_release_0_3_0_counts_as_a_lost_disk_until_a_write_saves_that() {
    let directory = tempfile::TempDir::new().unwrap();
    let path = directory.path().join("kvfleet-v3.log");
    std::fs::write(&path, include_bytes!("kvfleet-v3.log.fixture")).unwrap();
    // Like `cp -a`.
    let file = std::fs::File::open(path).unwrap();
    let modified_at = file.metadata().unwrap().modified().unwrap();
    file.set_modified(modified_at - Duration::from_secs(1))
        .unwrap();
    let _guard = PROCESS_MUTEX.lock();
    for _ in 0..2 {
        let (_, saved) = LogDirectory::open(directory.path()).unwrap();
        assert_eq!(saved.metadata.has_lost_disk, Some(true));
    }
}

#[test]
fn a_second_restore_counts_as_a_lost_disk_whichever_backup_it_uses() {
    let _guard = PROCESS_MUTEX.lock();
    let directory = tempfile::TempDir::new().unwrap();
    let (directory, path) = (directory.path(), directory.path().join("kvfleet-v3.log"));
    let write = Schedulers::start_confirmed(1).disks.remove(0).into_write();
    (LogDirectory::open(directory).unwrap().0.save_write(&write)).unwrap();
    let backups = [(); 2].map(|()| {
        let backup = std::fs::read(&path).unwrap();
        save_change(directory, LogStorage::raise_roster_version);
        backup
    });
    for index in [0, 0, 1] {
        std::fs::write(&path, &backups[index]).unwrap();
        assert!(save_change(directory, |_| {}), "backup {index}");
        save_change(directory, LogStorage::clear_lost_disk);
        assert!(!save_change(directory, |_| {}));
    }
}

#[test]
fn a_moved_scheduler_witnesses_only_the_stops_after_its_namesake_has_left() {
    for has_left_first in [false, true] {
        let mut schedulers = Schedulers::start_confirmed(3);
        let namesake = super::roster::create_namesake(0, Role::Scheduler);
        schedulers.services[0].replica.add_peer(&namesake, false);
        if has_left_first {
            schedulers.apply_event(0, NetworkEvent::Disconnected(namesake.id));
        }
        schedulers.disconnect_scheduler(2);
        schedulers.services[1].start_final_round(Timestamp::ZERO);
        schedulers.run_ticks();
        let disk = schedulers.stop_scheduler(1);
        schedulers.apply_event(0, NetworkEvent::Disconnected(namesake.id));
        assert_eq!(schedulers.restart_with_peers(disk, &[0]), has_left_first);
    }
}
