# Writing less, syncing less and holding less

Status: current.
