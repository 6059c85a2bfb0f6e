# Giving a slice the groups of calls that a fleet makes

This is a change of rig, and no gain. No figure with bundles can be compared with one without.

## The problem

A slice gave its server each call alone, which took 329 sends for a page's worth of calls. The builder rig, which plans whole pages, showed that a fleet's servers make 219. A server pays about 17 µs for each send, so the slice overstated each call by about 6 µs.

## Options

| option | verdict |
|---|---|
| Draw each group's size from a made-up distribution with the right mean. | It proved the diagnosis in a trial. But the mean has to be set by hand for each workload and placement, so it could flatter any of them. |
| Plan a whole page for each arrival, and keep one server's part. | Exact, and a page's planning for each send is the work of a fleet's builders. |
| Plan 200 pages at the start, with the product's planner, and draw from their groups. | Chosen. It follows any change of the planner or the placement by itself. |

Only a group's shape is kept: its calls' services, and which are large. Keys, sizes and work are drawn anew, so popular keys, hot keys and the tails of sizes are as without bundles.
A page hands its large requests over in a round of their own, so those are grouped apart from the reads. Writes are not sampled: 200 pages of `peak` have only 144, which would put their rate off by 8%. They come alone, at their exact rate.

The planner sees an idle fleet, in which every replica has the same weight. In a loaded one it avoids busy servers, and makes slightly smaller groups.
With three copies on a ring, every builder calls every server, so `callers` equals `builders`.

## What it shows

`peak` has about 190 groups for each page, of which 160 are of reads.
At a tenth of its rate, in one run each on a crowded machine, a slice's server answered 0.78 calls for each send without bundles, and 1.15 with them. The builder rig's played servers answered 1.18. So the slice makes no fewer sends than a fleet's server would.
Bare UDP's rig in `lab/fleet` sends whole pages, and is unchanged.

## Timed against the last release

These are the calls within 2 ms, in %, of three runs in turn on a 32-vCPU guest, before there were read copies. Bare UDP held 2,000.

| | `0d5881fc` | `47a25953` |
|---|---|---|
| `peak` on a slice at 2,000 | 40.6, 60.0, 74.4 | 30.9, 54.7, 48.8 |
| the same in bundles, which is a change of rig | | 94.6, 98.6, 98.3 |
| `steady` on a slice at 1,600 | 97.58, 99.81, 99.78 | 99.00, 99.79, 99.52 |
| one builder | 99.09, 99.20, 99.44 | 99.30, 99.47, 99.06 |
| the cluster of 8 at 1,000 | 99.85, 99.85, 99.91 | 99.82, 99.85, 99.87 |

The first row looked like a regression, and was not one. A repeat gave 22.2, 21.8 and 28.4 against 25.7, 38.3 and 32.8. At 1,200, where the server is not full, a call took 33.1, 31.4 and 30.4 µs against 31.5, 30.6 and 30.2.
