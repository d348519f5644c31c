package main

// Servers put their code on huge pages (see package procs), which cover only whole, aligned runs of 2 MiB. The program's
// first run has Go's runtime and most of its standard library, and would begin part of the way in. An empty
// piece of code with that alignment makes the linker align them all, with no flag that a build could leave out.

// __asm__(".text\n.p2align 21\n");
import "C"
