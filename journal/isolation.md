# What isolation costs

Attached, a call costs its core about 12 µs more than linked in (`oncue bench --on slice --seconds 2`, with and without
`--attached`: handlers' share of 16 cores went from 0.586 to 0.630 on `hot-cpu --scale 0.8`).
