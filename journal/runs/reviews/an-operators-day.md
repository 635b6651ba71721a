# An operator's day

The project's own review, by a model that had written none of it. It is under way.
