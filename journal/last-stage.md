# The main job's last stage

## Problem

The stage that reads the clicks again, merges the exceptions and writes the table took 68 of the job's 133 CPU s, against about 52 in 0.3.0.
