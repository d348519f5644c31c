export npm_config_offline=true npm_config_audit=false npm_config_fund=false npm_config_update_notifier=false npm_config_cache=$PWD/cache
mkdir -p package/lib app
echo '{"name": "sum", "version": "1.0.0", "bin": {"sum": "cli.js"}}' > package/package.json
for i in $(seq 30); do echo "module.exports = $i" > package/lib/$i.js; done
printf '#!/usr/bin/env node\nlet n = 0; for (let i = 1; i <= 30; i++) n += require(`./lib/${i}`); console.log(n)\n' > package/cli.js
tar -czf sum.tgz package

cd app
echo '{"name": "app"}' > package.json
npm install --silent ../sum.tgz
node_modules/.bin/sum
find node_modules -printf '%p %y %m\n' | sort
