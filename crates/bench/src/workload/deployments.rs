//! Several models in one fleet, and the rollout of a new version.

use std::str::FromStr;
use std::time::Duration;

use anyhow::ensure;
use itertools::Itertools;
use kvfleet_config::Config;
use kvfleet_model::duration::parse_duration;
use kvfleet_model::{ModelConfig, mix};
use serde::{Deserialize, Serialize};

use super::options::scale_time;
use super::{FleetSize, MAX_RUN_DURATION, ScheduledRequest};
use crate::number_flags::parse_positive;

const DEFAULT_DOWNTIME: Duration = Duration::from_secs(60);
/// The share of the prefill workers that a rollout replaces at twice the rate of the decode workers. The
/// new version can then take all new sessions early, and most old ones end before their workers leave.
const LEADING_PREFILL_SHARE: f64 = 0.8;
/// The higher rate is limited so that it keeps at most this share of the prefill workers down.
const MAX_DOWN_SHARE: f64 = 0.1;

/// A deployment and its share of the workers, written `NAME[@VERSION]:SHARE[:BLOCK_TOKENS]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelShare {
    pub name: String,
    pub version: Option<String>,
    pub share: f64,
    pub block_tokens: Option<u32>,
}

impl FromStr for ModelShare {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (label, share, block_tokens) = match text.split(':').collect::<Vec<_>>()[..] {
            [label, share] => (label, share, None),
            [label, share, block_tokens] => (label, share, Some(block_tokens)),
            _ => return Err("expected NAME[@VERSION]:SHARE[:BLOCK_TOKENS]".to_owned()),
        };
        let (name, version) = label.split_once('@').unzip();
        let parse_tokens =
            |text: &str| (text.parse()).map_err(|_| format!("{text:?} is not a number of tokens"));
        Ok(Self {
            name: name.unwrap_or(label).to_owned(),
            version: version.map(str::to_owned),
            share: parse_positive(share)?,
            block_tokens: block_tokens.map(parse_tokens).transpose()?,
        })
    }
}

/// Written `START:DURATION`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolloutPeriod {
    pub start: Duration,
    pub duration: Duration,
}

impl FromStr for RolloutPeriod {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (start, duration) = text.split_once(':').ok_or("expected START:DURATION")?;
        Ok(Self {
            start: parse_run_time(start)?,
            duration: parse_run_time(duration)?,
        })
    }
}

fn parse_run_time(text: &str) -> Result<Duration, String> {
    let time = parse_duration(text).map_err(|error| error.to_string())?;
    (time <= MAX_RUN_DURATION)
        .then_some(time)
        .ok_or_else(|| format!("{text:?} exceeds the limit of {MAX_RUN_DURATION:?}"))
}

/// One restart of a worker with another version, on its data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replacement {
    /// When the worker is told to drain.
    pub at: Duration,
    /// The time from `at` to the start of the new process.
    pub downtime: Duration,
    /// Prefill workers come first.
    pub worker_index: usize,
    /// The worker gets the version of [`derive_next_version`], and otherwise its first one.
    pub is_upgrade: bool,
}

/// Returns the `model.version` that a rollout gives the workers of `model`.
pub fn derive_next_version(model: &ModelConfig) -> String {
    (model.version.as_ref()).map_or_else(|| "next".to_owned(), |version| format!("{version}-next"))
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct DeploymentOptions {
    /// Simulated models, each with its share of the sessions and of each role's workers
    #[arg(
        long,
        value_name = "NAME[@VERSION]:SHARE[:BLOCK_TOKENS],...",
        value_delimiter = ','
    )]
    pub models: Vec<ModelShare>,
    /// Replace every worker with one of a new version. Most prefill workers go ahead of the decode workers
    #[arg(long, value_name = "START:DURATION")]
    pub rollout: Option<RolloutPeriod>,
    // It shows what an orchestrator without pacing does. It is off because it refuses requests above
    // load 0.8 with fixed roles (journal/rollouts.md).
    /// Replace both roles at the same rate, one worker at a time
    #[arg(long, requires = "rollout")]
    #[serde(default)]
    pub even_rollout: bool,
    /// From this time on, prefer the old version, and restore its workers in as much time
    #[arg(long, value_name = "TIME", requires = "rollout", value_parser = parse_run_time)]
    pub rollback: Option<Duration>,
    /// The time from a replaced worker's SIGTERM to its restart, if it has drained by then [default: 60s, or 6s in a short run]
    #[arg(long, value_name = "TIME", requires = "rollout", value_parser = parse_run_time)]
    pub rollout_downtime: Option<Duration>,
}

impl DeploymentOptions {
    pub fn validate(
        &self,
        config: &Config,
        fleet: FleetSize,
        is_short_run: bool,
    ) -> anyhow::Result<()> {
        let models = self.list_models(&config.model);
        ensure!(
            models.len() <= fleet.prefill_workers.min(fleet.decode_workers).max(1) as usize,
            "--models has {} entries, each of which needs a worker of each role, but the fleet is {fleet}",
            models.len()
        );
        ensure!(
            (models.iter().map(|model| (&model.name, &model.version))).all_unique(),
            "--models has two entries with the same name and version"
        );
        for mut model in models.into_iter().filter(|_| *self != Self::default()) {
            let next_version = self.rollout.map(|_| derive_next_version(&model));
            for version in [model.version.take(), next_version] {
                let model = ModelConfig {
                    version,
                    ..model.clone()
                };
                let result = Config {
                    model,
                    ..config.clone()
                }
                .validate();
                result
                    .map_err(|message| anyhow::anyhow!("with --models or --rollout, {message}"))?;
            }
        }
        if let Some(RolloutPeriod { start, duration }) = self.rollout {
            let downtime = self.get_downtime(is_short_run);
            ensure!(
                duration >= downtime,
                "--rollout lasts {duration:?}, which is less than the --rollout-downtime of {downtime:?}"
            );
            ensure!(
                self.rollback.is_none_or(|rollback| rollback > start),
                "--rollback must be after the start of --rollout, {start:?}"
            );
        }
        Ok(())
    }

    /// Returns the deployments at the start, which differ from `base` as `models` says. Never empty.
    pub fn list_models(&self, base: &ModelConfig) -> Vec<ModelConfig> {
        if self.models.is_empty() {
            return vec![base.clone()];
        }
        let create_model = |entry: &ModelShare| {
            let block_tokens = entry.block_tokens.unwrap_or(base.block_tokens);
            ModelConfig {
                name: entry.name.clone(),
                aliases: Vec::new(),
                version: entry.version.clone().or_else(|| base.version.clone()),
                block_tokens,
                ..base.clone()
            }
        };
        self.models.iter().map(create_model).collect()
    }

    /// Returns the index in [`Self::list_models`] for worker `index` of the `count` that have its role.
    pub fn assign_worker(&self, index: u32, count: u32) -> usize {
        let mut worker_counts = vec![1; self.models.len()];
        for _ in self.models.len()..count as usize {
            let get_load =
                |&model: &usize| self.models[model].share / f64::from(worker_counts[model]);
            let busiest = (0..self.models.len())
                .max_by(|left, right| get_load(left).total_cmp(&get_load(right)));
            match busiest {
                Some(model) => worker_counts[model] += 1,
                None => return 0,
            }
        }
        let mut end = 0;
        let contains_worker = |worker_count: &u32| {
            end += worker_count;
            index < end
        };
        worker_counts.iter().position(contains_worker).unwrap_or(0)
    }

    /// Returns the index in [`Self::list_models`] for `arrival`, which is the same for a whole session.
    pub fn select_model(&self, arrival: &ScheduledRequest) -> usize {
        let session_id = (arrival.prompt.segments.last()).map_or(0, |segment| segment.content_id);
        let total_share: f64 = self.models.iter().map(|entry| entry.share).sum();
        let mut position = mix(session_id) as f64 / 2_f64.powi(64) * total_share;
        let contains_session = |entry: &ModelShare| {
            position -= entry.share;
            position < 0.0
        };
        self.models.iter().position(contains_session).unwrap_or(0)
    }

    fn get_downtime(&self, is_short_run: bool) -> Duration {
        (self.rollout_downtime).unwrap_or(scale_time(DEFAULT_DOWNTIME, is_short_run))
    }

    /// Returns the replacements in time order. The last workers of both roles stop together, since
    /// neither can serve alone, and restart at the end of the period.
    /// A rollback undoes the replacements from the first one on.
    pub fn plan_replacements(&self, fleet: FleetSize, is_short_run: bool) -> Vec<Replacement> {
        let Some(RolloutPeriod { start, duration }) = self.rollout else {
            return Vec::new();
        };
        let downtime = self.get_downtime(is_short_run);
        let period = duration.saturating_sub(downtime);
        let list_progress = |count: u32| {
            (0..count).map(move |index| {
                1.0 - f64::from(count - 1 - index) / f64::from((count - 1).max(1))
            })
        };
        // An elastic fleet gives each version the roles that it needs.
        let is_even = self.even_rollout || fleet.is_elastic;
        let time_scale = match is_even {
            true => 1.0,
            false => (downtime.div_duration_f64(period) / MAX_DOWN_SHARE).clamp(0.5, 1.0),
        };
        let advance_prefill = |progress: f64| {
            let lead = (progress / LEADING_PREFILL_SHARE)
                .min((1.0 - progress) / (1.0 - LEADING_PREFILL_SHARE));
            progress - lead * LEADING_PREFILL_SHARE * (1.0 - time_scale)
        };
        let order = (list_progress(fleet.prefill_workers).map(advance_prefill))
            .chain(list_progress(fleet.decode_workers))
            .enumerate()
            .sorted_by(|left, right| left.1.total_cmp(&right.1));
        let last_position = fleet.get_worker_count() - 2;
        let interval = period / last_position.max(1);
        let schedule = Vec::from_iter((order.zip(0..)).map(
            |((worker_index, progress), position)| Replacement {
                at: start
                    + match is_even {
                        true => interval * last_position.min(position),
                        false => period.mul_f64(progress.max(0.0)),
                    },
                downtime,
                worker_index,
                is_upgrade: true,
            },
        ));
        let Some(rollback) = self.rollback else {
            return schedule;
        };
        let upgrades = &schedule[..schedule.partition_point(|upgrade| upgrade.at < rollback)];
        // A worker runs for at least its downtime between its two replacements.
        let delay = (interval * upgrades.len() as u32 * u32::from(is_even))
            .max(rollback.saturating_sub(start))
            .max(2 * downtime);
        let mut reversals = Vec::from_iter(upgrades.iter().map(|&upgrade| Replacement {
            at: upgrade.at + delay,
            is_upgrade: false,
            ..upgrade
        }));
        if time_scale < 1.0 {
            reorder_reversals(&mut reversals, &schedule, fleet, delay);
        }
        [upgrades, &reversals].concat()
    }
}

/// Gives each role's `reversals` the last times of that role in `schedule`, scaled to their own period.
/// The restored version lacks prefill workers, so those go first again. Each reversal is `delay` after its upgrade.
fn reorder_reversals(
    reversals: &mut [Replacement],
    schedule: &[Replacement],
    fleet: FleetSize,
    delay: Duration,
) {
    let is_prefill = |step: &Replacement| step.worker_index < fleet.prefill_workers as usize;
    let mut times = [true, false].map(|role| {
        Vec::from_iter(
            schedule
                .iter()
                .filter(|step| is_prefill(step) == role)
                .map(|step| step.at),
        )
    });
    let mut slots = Vec::from_iter(
        reversals
            .iter()
            .rev()
            .filter_map(|step| times[usize::from(!is_prefill(step))].pop()),
    );
    slots.reverse();
    let (Some((&first_slot, &last_slot)), [first, .., last]) =
        (slots.iter().minmax().into_option(), &*reversals)
    else {
        return;
    };
    let (start, period) = (first.at, last.at - first.at);
    for (step, slot) in reversals.iter_mut().zip(slots) {
        let progress = (slot - first_slot)
            .div_duration_f64(last_slot - first_slot)
            .min(1.0);
        step.at = (start + period.mul_f64(progress)).max(step.at - delay + 2 * step.downtime);
    }
    reversals.sort_by_key(|step| step.at);
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLEET: FleetSize = FleetSize {
        prefill_workers: 2,
        decode_workers: 3,
        is_elastic: false,
    };

    #[test]
    fn every_model_gets_a_worker_and_the_rest_follow_the_shares() {
        let options = DeploymentOptions {
            models: ["a:80", "b@v1:15:256", "c:5"]
                .map(|text| text.parse().unwrap())
                .into(),
            ..DeploymentOptions::default()
        };
        for (count, expected) in [(3, [1, 1, 1]), (8, [6, 1, 1]), (40, [32, 6, 2])] {
            let counts = (0..count)
                .map(|index| options.assign_worker(index, count))
                .counts();
            assert_eq!([0, 1, 2].map(|model| counts[&model]), expected);
        }
        let error = options
            .validate(&Config::default(), FLEET, false)
            .unwrap_err();
        assert!(error.to_string().contains("2+3"), "{error}");
    }

    #[test]
    fn prefill_workers_lead_unless_too_many_would_be_down() {
        let count_by_half_time = |period: &str| {
            let options = DeploymentOptions {
                rollout: period.parse().ok(),
                ..DeploymentOptions::default()
            };
            let fleet = FleetSize {
                prefill_workers: 40,
                decode_workers: 60,
                ..FLEET
            };
            let (steps, duration) = (
                options.plan_replacements(fleet, false),
                options.rollout.unwrap().duration,
            );
            assert!(steps.is_sorted_by_key(|step| step.at));
            assert_eq!(
                [98, 99].map(|index| steps[index].at + DEFAULT_DOWNTIME),
                [duration; 2]
            );
            let counts = (steps.iter())
                .filter(|step| step.at < (duration - DEFAULT_DOWNTIME) / 2)
                .counts_by(|step| step.worker_index < 40);
            [counts[&true], counts[&false]]
        };
        assert_eq!(count_by_half_time("0s:30m"), [33, 30]);
        assert_eq!(count_by_half_time("0s:10m"), [20, 30]);
    }

    #[test]
    fn a_rollback_restores_most_prefill_workers_before_any_decode_worker() {
        let options = DeploymentOptions {
            rollout: "0s:30m".parse().ok(),
            rollback: Some(Duration::from_secs(900)),
            ..DeploymentOptions::default()
        };
        let fleet = FleetSize {
            prefill_workers: 40,
            decode_workers: 60,
            ..FLEET
        };
        let steps = options.plan_replacements(fleet, false);
        assert!(steps.is_sorted_by_key(|step| step.at));
        assert!(steps.last().unwrap().at <= Duration::from_secs(1800));
        let (upgrades, reversals) = steps.split_at(steps.len() / 2);
        let list_workers = |steps: &[Replacement], is_upgrade| {
            let steps = steps.iter().filter(|step| step.is_upgrade == is_upgrade);
            steps.map(|step| step.worker_index).sorted().collect_vec()
        };
        assert_eq!(list_workers(upgrades, true), list_workers(reversals, false));
        assert!(reversals[..20].iter().all(|step| step.worker_index < 40));
    }

    #[test]
    fn an_even_rollout_interleaves_the_roles_and_a_rollback_restores_the_replaced_workers() {
        let list_replacements = |rollback: Option<u64>| {
            let options = DeploymentOptions {
                rollout: "100s:360s".parse().ok(),
                rollback: rollback.map(Duration::from_secs),
                even_rollout: true,
                ..DeploymentOptions::default()
            };
            (options.plan_replacements(FLEET, false).iter())
                .map(|step| (step.at.as_secs(), step.worker_index, step.is_upgrade))
                .collect_vec()
        };
        let upgrades = [
            (100, 0, true),
            (200, 2, true),
            (300, 3, true),
            (400, 1, true),
            (400, 4, true),
        ];
        assert_eq!(list_replacements(None), upgrades);
        assert_eq!(
            list_replacements(Some(250)),
            [upgrades[0], upgrades[1], (300, 0, false), (400, 2, false)]
        );
    }
}
