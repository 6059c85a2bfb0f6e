# A dashboard, and alerts that keep clusters apart

## The problem

A model that deployed oncue as a new operator found no dashboard, no series for disk room, flush time or etcd, and no rule for gateways. One sound cluster also silenced another's `OncueShardHasNoLeader`, since that rule took the greatest over all replicas with the same cache and shard.

## Telling clusters apart

| option | verdict |
|---|---|
| Group by `job`, or by a `cluster` label that the scrape adds. | No. The default, one job and no such label, would stay silently wrong. |
| Put the cluster's identity on every series of a replica. | No. That changes each released series. |
| One series `oncue_store_info`, with the identity as its label, which the rule joins. | Chosen. The join ignores only oncue's own labels, so it holds whatever labels a scrape adds. |

Its cost is that servers of `0d5881fc` lack the series, so the new rule must wait for the end of an upgrade. The rules for one server now sum `without` oncue's labels. They used to sum `by (instance)`, which merged servers of one name in two clusters.

## Tests

`every_panel_and_alert_finds_its_series_in_a_running_cluster` has a real Prometheus scrape three servers and both gateways, and runs each of the dashboard's queries there. `promtool test rules` checks five rules on made-up series, with two clusters.
The dashboard was not rendered in Grafana, so only its queries are tested, and not its layout. The thresholds of the new alerts follow from the SLO and the default timeouts, and were not tuned on a fleet.
