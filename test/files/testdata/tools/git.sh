export GIT_AUTHOR_DATE='1000000000 +0000' GIT_COMMITTER_DATE='1000000000 +0000'
git config --global user.name test
git config --global user.email test@example.com

git init -q -b main origin
cd origin
for d in a b c; do
	mkdir -p $d/sub
	for i in $(seq 10); do seq $((i * 100)) | sed "s/^/$d/" > $d/sub/$i; done
done
ln -s a/sub/1 link
chmod +x b/sub/2
git add .
git commit -qm first
cd ..

git clone -q origin linked
git clone -q --no-local origin work
cd work
git checkout -qb topic
git mv a moved
echo change >> b/sub/3
git rm -rq c
git status --short
git commit -qam second
echo stashed >> b/sub/4
echo untracked > new
git stash -qu
git status --short
git checkout -q main
git stash pop -q
git commit -qam third
git merge -q --no-edit topic
git gc -q --prune=now
git fsck --full
git -C ../linked fsck --full
git status --short
git log --format='%H %s' --stat
grep -E 'filemode|symlinks|ignorecase' .git/config
