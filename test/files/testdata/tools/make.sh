for i in 1 2 3; do printf '#include "value.h"\nint f%s(void) { return VALUE * %s; }\n' $i $i > f$i.c; done
echo '#define VALUE 1' > value.h
echo 'int printf(const char *, ...), f1(void), f2(void), f3(void); int main(void) { printf("%d\n", f1() + f2() + f3()); }' > main.c
printf 'main: main.o lib.a\nlib.a: f1.o f2.o f3.o\n\tar rcs $@ $^\nf1.o f2.o f3.o: value.h\n' > Makefile

make -sj4
./main
make -q && echo up to date
sleep 0.02 # a disk's clock is coarse
echo '#define VALUE 2' > value.h
make
./main
cksum main
