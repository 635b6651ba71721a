package main

// plants are bugs that the simulator must catch; see "make sim-plants".
var plants = map[string][]edit{}
