#!/bin/bash
# Times the variants of one builder in turn, within one run.
export VARS=0,4,32,36,128,160 AB=/dev/shm/variants
rm -rf $AB; mkdir $AB
${ONCUE:-target/release/oncue} bench workloads/peak.toml --on builder --copies 3 --seconds 60 --seed $RANDOM 2>&1 | grep hypervisor
grep -m1 'cpu family' /proc/cpuinfo
python3 trial/variants.py $VARS
