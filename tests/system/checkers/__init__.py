"""The audit, the benchmark, the simulator and the models notice faults."""
