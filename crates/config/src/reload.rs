//! Applies a changed configuration to a running node, wholly or not at all.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Result, ensure};

use crate::Config;

/// Puts a checked configuration into effect. It cannot fail.
pub type ReloadCommit = Box<dyn FnOnce()>;
type Hook = Box<dyn Fn(&Config) -> Result<ReloadCommit> + Send>;

/// The parts of a node that can change their settings while it runs.
#[derive(Clone, Default)]
pub struct Reloader {
    state: Arc<Mutex<State>>,
    /// Apart from `state`, which stays locked while files are read.
    counts: Arc<Mutex<ReloadCounts>>,
}

#[derive(Default)]
struct State {
    hooks: Vec<Hook>,
    latest_config: Option<Config>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReloadCounts {
    pub applied_count: u64,
    pub rejected_count: u64,
}

impl std::fmt::Debug for Reloader {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Reloader").finish_non_exhaustive()
    }
}

impl Reloader {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `prepare` checks a configuration and reads its files, without changing anything. It also
    /// gets a configuration that was reloaded while the node was starting.
    pub fn add_hook(
        &self,
        prepare: impl Fn(&Config) -> Result<ReloadCommit> + Send + 'static,
    ) -> Result<()> {
        let mut state = self.lock_state();
        if let Some(config) = &state.latest_config {
            prepare(config)?();
        }
        state.hooks.push(Box::new(prepare));
        Ok(())
    }

    /// Applies `loaded` to a node that started with `initial`. Returns the changed keys that take
    /// effect only at a restart. Blocks on file reads.
    pub fn reload_config(&self, initial: &Config, loaded: Result<Config>) -> Result<Vec<String>> {
        let mut state = self.lock_state();
        let result = loaded.and_then(|config| {
            let previous = state.latest_config.as_ref().unwrap_or(initial);
            check_security_mode(previous, &config)?;
            ensure!(
                previous.scheduler.addresses.is_empty() || !config.scheduler.addresses.is_empty(),
                "scheduler.addresses is absent, which switches to --schedulers and needs a restart"
            );
            let ignored_keys = find_ignored_keys(initial, &config)?;
            let commits = state.hooks.iter().map(|prepare| prepare(&config));
            (commits.collect::<Result<Vec<_>>>()?.into_iter()).for_each(|commit| commit());
            state.latest_config = Some(config);
            Ok(ignored_keys)
        });
        let mut counts = self.counts.lock().unwrap_or_else(PoisonError::into_inner);
        match result {
            Ok(_) => counts.applied_count += 1,
            Err(_) => counts.rejected_count += 1,
        }
        result
    }

    pub fn get_counts(&self) -> ReloadCounts {
        *self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A file that is empty or half written is valid, and must not open a node to everyone.
fn check_security_mode(old: &Config, new: &Config) -> Result<()> {
    let (old, new) = (&old.security, &new.security);
    ensure!(
        old.api_keys.is_empty() || !new.api_keys.is_empty(),
        "security.api_keys is empty, which turns authentication off and needs a restart"
    );
    ensure!(
        old.admin_token.is_none() || new.admin_token.is_some(),
        "security.admin_token is absent, which turns authentication off and needs a restart"
    );
    ensure!(
        old.certificate_directory.is_some() == new.certificate_directory.is_some(),
        "security.certificate_directory turns TLS on or off, which needs a restart"
    );
    Ok(())
}

fn find_ignored_keys(initial: &Config, new: &Config) -> Result<Vec<String>> {
    let mut new = new.clone();
    new.security = initial.security.clone();
    new.tenants = initial.tenants.clone();
    new.scheduler.addresses = initial.scheduler.addresses.clone();
    let [old, new] = [toml::Table::try_from(initial)?, toml::Table::try_from(new)?];
    let mut keys = Vec::new();
    for (section, table) in old.iter().chain(&new) {
        for key in table.as_table().into_iter().flat_map(toml::Table::keys) {
            let name = format!("{section}.{key}");
            if old[section].get(key) != new[section].get(key) && !keys.contains(&name) {
                keys.push(name);
            }
        }
    }
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_config(token: Option<&str>) -> Config {
        let mut config = Config::default();
        config.security.admin_token = token.map(str::to_owned);
        config
    }

    /// Adds a hook that rejects `invalid_token`, and returns the tokens that it has committed.
    fn add_token_hook(reloader: &Reloader, invalid_token: &'static str) -> Arc<Mutex<String>> {
        let committed = Arc::new(Mutex::new(String::new()));
        let destination = committed.clone();
        let prepare = move |config: &Config| -> Result<ReloadCommit> {
            let token = config.security.admin_token.clone().unwrap();
            ensure!(token != invalid_token);
            let destination = destination.clone();
            Ok(Box::new(move || {
                destination.lock().unwrap().push_str(&token)
            }))
        };
        reloader.add_hook(prepare).unwrap();
        committed
    }

    #[test]
    fn no_hook_commits_unless_all_accept_and_a_late_hook_catches_up() {
        let (reloader, initial) = (Reloader::default(), create_config(Some("a")));
        let first = add_token_hook(&reloader, "x");
        let reload = |token| reloader.reload_config(&initial, Ok(create_config(token)));
        reload(Some("b")).unwrap();
        let second = add_token_hook(&reloader, "y");
        for token in [Some("x"), Some("y"), None] {
            reload(token).unwrap_err();
        }
        reload(Some("c")).unwrap();
        assert_eq!(*first.lock().unwrap(), "bc");
        assert_eq!(*second.lock().unwrap(), "bc");
        let counts = reloader.get_counts();
        assert_eq!((counts.applied_count, counts.rejected_count), (2, 3));
    }

    #[test]
    fn changes_that_need_a_restart_are_named() {
        let mut config = create_config(Some("a"));
        config.scheduler.addresses = vec!["localhost:1".to_owned()];
        config.gateway.max_connections = 7;
        config.gateway.tokenizer = Some("directory".to_owned());
        let keys = find_ignored_keys(&Config::default(), &config).unwrap();
        assert_eq!(keys, ["gateway.max_connections", "gateway.tokenizer"]);
    }
}
