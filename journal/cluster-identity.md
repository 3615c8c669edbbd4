# Telling two clusters apart

Two clusters that share a certificate authority accepted each other's nodes. One stale DNS record then merged their deletion logs and
label bindings ([one](bugs/suspects-stale-address-joins-two-clusters.md), [two](bugs/suspects-stale-address-serves-other-cluster.md)).

The options were compared by reasoning, and only the last was built.

| Identity | Why not |
| --- | --- |
| A configured name | Its default is equal everywhere, so it protects no existing cluster. |
| The id of the deletion log alone | A gateway that starts and a scheduler with an empty disk have none, and would adopt the first that answers. After the loss of every log, running nodes would refuse their own schedulers. |
| The list of schedulers alone | Nodes may reach the schedulers under other names or through proxies, and the list changes when a scheduler is replaced. |
| Either of the two | Chosen. Every cluster of 0.5.0 has both, so nothing is stored or migrated. |

The listener of a control connection sends its log's id and hashes of its listed addresses as they are written. The dialer decides, and
the listener uses no connection before the dialer has confirmed it. A scheduler is accepted if

- it has the dialer's log,
- most addresses of its list are in the dialer's list, or in that of a scheduler that the dialer has accepted. "Most" refers to the
  shorter list, and to the longer one if the logs differ, or
- the dialer has no log, and its list extends the scheduler's by schedulers that have all answered with an empty disk.

A node with neither kind of evidence, as behind proxies, at its start or after a reload of all its addresses, joins the cluster to which most of its addresses lead. Schedulers without a log
count as one cluster in that vote, and if their lists differ too, [the vote stays open](bugs/ci-late-scheduler-is-refused.md) until a log exists. A gateway checks the
workers that it dials too. The Helm chart puts the namespace in the addresses, because two releases with one name had equal lists.

## What remains

- A node that starts while most of its addresses lead to one other cluster joins that one. With one scheduler, that takes one stale address.
  It cannot be told from a proxy.
- Two clusters whose lists are written identically count as one, since that is also how a lost log returns.
- A node of 0.5.0 neither sends nor checks an identity, and pool clients check none.
