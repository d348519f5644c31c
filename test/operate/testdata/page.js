// Uses the status page as an operator would. TestStatusPageInABrowser sets the scene.
const assert = require('node:assert/strict');
const {chromium} = require('playwright-core');

const {CHROMIUM, PAGE, TOKEN, MARKUP, VICTIM, SCREENSHOTS} = process.env;

async function visit(page) {
  const shows = (selector, hasText) => page.locator(selector, {hasText}).first().waitFor();
  const picture = name => SCREENSHOTS && page.screenshot({path: `${SCREENSHOTS}/${name}.png`, fullPage: true});
  const signIn = async token => {
    await page.getByLabel('Admin token').fill(token);
    await page.getByRole('button', {name: 'Show status'}).click();
  };
  const timed = async (what, step) => {
    const began = Date.now();
    await step();
    console.log(`${what}: ${Date.now() - began} ms`);
  };

  await page.goto(PAGE);
  await signIn('wröng');
  await shows('#refusal', 'not the admin token');
  assert.doesNotMatch(await page.content(), /task-1|node1/);
  await timed('first view', async () => {
    await signIn(TOKEN);
    await shows('#totals div', /Live branches100,01\d/);
  });

  await page.request.post(`${PAGE}/v1/merge`, {headers: {Authorization: `Bearer ${TOKEN}`}, data: {branch: 'loser'}});
  await page.locator('#merges tr', {hasText: 'loser'}).first().getByRole('button').click();
  await shows('.conflict', MARKUP);
  assert.equal(await page.locator('.conflict').count(), 3);
  await shows('.conflict', '"note":"theirs"');

  await shows('#tree tr', 'orphansnapshotnote=<b>bold</b>');
  await timed('opening 10,000 children', async () => {
    await page.getByRole('button', {name: 'Children of task-7'}).click();
    await shows('#tree tr', 'task-7/rollout-10000');
  });
  await shows('#verdict', 'Healthy');
  await shows('#usage tr', /loseradmin.*clean/);
  await shows('#rates tr', /controlfork[\d.]+[\d.]+ [µm]?s/);
  if (SCREENSHOTS) await page.waitForTimeout(10000);
  await picture('light');
  await page.evaluate(() => addEventListener('mousedown', () => { document.querySelector('#tree').style.translate = '0 100px'; }, {once: true}));
  await page.getByRole('button', {name: '9,990 more…'}).click({delay: 5000}); // which neither a redraw nor that shift may lose
  await page.evaluate(() => { document.querySelector('#tree').style.translate = ''; });
  await shows('#tree button', '9,890 more…');

  await timed('search', async () => {
    await page.getByLabel('Find a branch').fill('task-3/rollout-4242');
    await shows('#tree .match', 'task-3/rollout-4242');
  });
  assert.equal(await page.locator('#tree tbody tr').count(), 3);
  await page.getByLabel('Find a branch').fill('rollout');
  await shows('#matches', '100 of 100,000');

  process.kill(Number(VICTIM), 'SIGKILL');
  await shows('#verdict', 'node3 is not serving');
  await shows('#nodes tr', /node3.*down/);
  await page.getByLabel('Rank forks by').selectOption('refusals');
  await shows('#usage tr', /too low.*node3/);
  await page.emulateMedia({colorScheme: 'dark'});
  await page.setViewportSize({width: 700, height: 900});
  await picture('dark');
  assert.equal(await page.locator('main img, main b').count(), 0);

  await page.reload();
  await page.getByRole('button', {name: 'Forget token'}).click();
  await page.getByLabel('Admin token').waitFor();
}

(async () => {
  const browser = await chromium.launch({executablePath: CHROMIUM, args: ['--disable-quic', '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1']});
  try {
    const page = await browser.newPage({viewport: {width: 1440, height: 900}}), problems = [];
    page.setDefaultTimeout(90000);
    page.on('pageerror', error => problems.push(error.message));
    page.on('console', message => /Content Security Policy/.test(message.text()) && problems.push(message.text()));
    await visit(page);
    assert.deepEqual(problems, []);
  } finally {
    await browser.close();
  }
})();
