#!/bin/sh
cc -O2 -pthread fl.c -o /tmp/fl -lm && /tmp/fl; cat /sys/block/vda/queue/scheduler; grep req.0 /proc/interrupts | awk '{for(i=2;i<=33;i++) if($i>0) print "irq" i-2}'
