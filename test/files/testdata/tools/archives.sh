list() { (cd "$1" && find . \( -type d -printf '%p %m %T@\n' \) -o -printf '%p %y %m %s %n %T@ %l\n' | sort && find . -type f | sort | xargs cksum); }

mkdir -p source/deep/er source/empty
for i in $(seq 40); do seq $((i * i * 10)) > source/deep/$i; done
ln source/deep/1 source/hard
ln -s ../nowhere source/deep/er/dangling
mkfifo source/pipe
truncate -s 5M source/sparse
echo end >> source/sparse
chmod 444 source/deep/2
chmod 2750 source/deep/er
find source -exec touch -h -d @1000000000 {} +

tar -czSf source.tgz source
mkdir unpacked
tar -xpzf source.tgz -C unpacked
tar -dzf source.tgz -C unpacked
list unpacked/source

rsync -aH source/ synced/
echo more >> source/deep/30
rm source/deep/3
find source -exec touch -h -d @1000000000 {} +
rsync -aHi --delete --inplace --no-whole-file source/ synced/ | sort
list synced

cp -a source copied
list copied
rm -r source unpacked
ls
