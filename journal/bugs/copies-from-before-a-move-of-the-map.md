# Copies from before a move of the map could not be put back

Found by a model that followed the runbook on `1a9cabc2`.

## How it showed

The folders were copied, and the map later moved to another etcd or key. When the copies were put back, `use-etcd` said that etcd had a later version, although the map had been deleted there. No shard served.

## Cause

The copies' `last.toml` names the former home, which keeps its closed and later map. The runbook said to delete only the present one.

## Fix

The refusal is right, since the same state is an interrupted move, whose later map must not be lost. So [the runbook](../../docs/backup.md#copies-of-data-folders) was wrong, and now has the map deleted in every home. There is no cost.
