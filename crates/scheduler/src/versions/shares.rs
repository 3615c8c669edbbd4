//! Divides the new sessions of one model among its ready versions.

#[derive(Clone, Copy, Debug)]
pub struct VersionInput {
    pub fixed_share: Option<f64>,
    /// Of its prefill and its decode pool.
    pub capacities: [f64; 2],
    /// Highest for the version that has gained workers last.
    pub growth_rank: u64,
    /// It has recently lost a worker, and gained none since.
    pub is_shrinking: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct VersionShare {
    pub fraction: f64,
    pub is_fixed: bool,
    /// Sessions that must leave another version move to this one.
    pub is_destination: bool,
    /// It shrinks in a rollout that follows the capacities, so its sessions may have to move.
    pub is_retiring: bool,
}

/// Versions without a fixed share divide the rest by the capacity of their scarcer pools.
pub fn compute_shares(versions: &[VersionInput]) -> Vec<VersionShare> {
    let unfixed = versions
        .iter()
        .filter(|version| version.fixed_share.is_none());
    let totals: [f64; 2] = [0, 1].map(|pool| {
        unfixed
            .clone()
            .map(|version| version.capacities[pool])
            .sum()
    });
    let get_capacity = |version: &VersionInput| {
        (version.capacities[0] / totals[0]).min(version.capacities[1] / totals[1])
    };
    let total_capacity: f64 = unfixed.map(get_capacity).sum();
    let fixed_total: f64 = versions
        .iter()
        .filter_map(|version| version.fixed_share)
        .sum();
    let weights = Vec::from_iter(versions.iter().map(|version| {
        version.fixed_share.unwrap_or_else(|| {
            (1.0 - fixed_total).max(0.0) * get_capacity(version) / total_capacity
        })
    }));
    let total_weight: f64 = weights.iter().sum();
    let destination = (0..versions.len()).max_by_key(|&index| {
        (
            weights[index] > 0.0,
            versions[index].fixed_share.is_none(),
            versions[index].growth_rank,
        )
    });
    Vec::from_iter((0..versions.len()).map(|index| VersionShare {
        fraction: match total_weight > 0.0 {
            true => weights[index] / total_weight,
            false => 1.0 / versions.len() as f64,
        },
        is_fixed: versions[index].fixed_share.is_some(),
        is_destination: destination == Some(index),
        is_retiring: versions[index].is_shrinking
            && destination.is_some_and(|destination| {
                destination != index
                    && [destination, index]
                        .iter()
                        .all(|&index| versions[index].fixed_share.is_none())
            }),
    }))
}
