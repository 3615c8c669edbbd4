//! Tells a new directory store from one whose volume is absent, which are both empty.
//!
//! The first write creates the directory of the conversations, and no gateway removes it. The schedulers keep
//! the paths of the stores that have had it, since a gateway has no disk of its own.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Error, Result, ensure};
use kvfleet_protocol::{Message, TrafficRules};

use super::records::CONVERSATION_DIRECTORY;
use crate::error::ABSENT_VOLUME_CAUSE;

/// The context of an error that repeats until the volume returns, or the operator starts an empty store.
#[derive(Debug)]
pub(super) struct AbsentVolume;

impl std::fmt::Display for AbsentVolume {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(ABSENT_VOLUME_CAUSE)
    }
}

pub(crate) struct StoreDirectory {
    pub(super) root: PathBuf,
    conversations: PathBuf,
    was_used: AtomicBool,
    /// A scheduler has sent the paths of the used stores, if it has any.
    has_scheduler_state: AtomicBool,
}

impl StoreDirectory {
    /// `root` is absolute.
    pub(super) fn new(root: PathBuf) -> Self {
        let conversations = root.join(CONVERSATION_DIRECTORY);
        Self {
            root,
            was_used: conversations.exists().into(),
            conversations,
            has_scheduler_state: false.into(),
        }
    }

    pub fn observe_message(&self, message: &Message) {
        match message {
            Message::TrafficRules(rules) if rules.has_used_store(&self.root.to_string_lossy()) => {
                self.was_used.store(true, Ordering::Release)
            }
            // On a new connection, the rules precede the first heartbeat.
            Message::SchedulerHeartbeat(heartbeat) if !heartbeat.lacks_rules => {
                self.has_scheduler_state.store(true, Ordering::Release)
            }
            _ => {}
        }
    }

    /// Returns the rules that the schedulers must merge, once the store has been used.
    pub fn create_rules(&self) -> Option<TrafficRules> {
        self.was_used.load(Ordering::Acquire).then(|| {
            let mut rules = TrafficRules::default();
            rules.record_used_store(&self.root.to_string_lossy());
            rules
        })
    }

    /// Fails while the volume may be absent. Returns the deepest directory that a write must not create, because
    /// the volume can be detached after this check.
    pub(super) fn check_volume(&self) -> Result<&Path> {
        // In this order, and before the directory, since other threads set them meanwhile.
        let has_scheduler_state = self.has_scheduler_state.load(Ordering::Acquire);
        let was_used = self.was_used.load(Ordering::Acquire);
        let (root, conversations) = (self.root.display(), self.conversations.display());
        let Err(error) = self.conversations.metadata() else {
            self.was_used.store(true, Ordering::Release);
            return Ok(&self.conversations);
        };
        if was_used {
            let context = format!("cannot find {conversations}");
            return Err(Error::new(error).context(context).context(AbsentVolume));
        }
        ensure!(
            has_scheduler_state,
            "cannot find {conversations}, and no scheduler has confirmed yet that this store is new: {error}"
        );
        (self.root.metadata())
            .with_context(|| format!("the store's volume is absent from {root}"))?;
        Ok(&self.root)
    }
}
