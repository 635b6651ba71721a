# A quick start after a loss of power

Status: current.
