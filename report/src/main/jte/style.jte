<style>
:root {
  color-scheme: light dark;
  --ink: #1b1f24; --soft: #59636e; --rule: #dde2e7; --paper: #fff; --panel: #f4f6f8;
  --red: #b42318; --green: #16703c; --amber: #8a5a00;
  --fault: #f0a80030; --pause: #6b7fd740;
}
@media (prefers-color-scheme: dark) {
  :root {
    --ink: #e6e9ed; --soft: #9ca7b3; --rule: #333b45; --paper: #14181d; --panel: #1e242b;
    --red: #ff8a80; --green: #6fd394; --amber: #f0c05a;
  }
}
* { box-sizing: border-box; }
body { max-width: 1120px; margin: 0 auto; padding: 20px; background: var(--paper); color: var(--ink); font: 15px/1.45 system-ui, sans-serif; }
header { padding: 14px 20px; border-left: 6px solid var(--verdict); background: var(--panel); overflow-wrap: anywhere; }
.pass { --verdict: var(--green); }
.fail { --verdict: var(--red); }
.inconclusive { --verdict: var(--amber); }
h1 { margin: 4px 0; font-size: 22px; font-weight: 600; }
#verdict { margin-right: 6px; padding: 1px 10px; border-radius: 4px; background: var(--verdict); color: var(--paper); }
h2 { margin: 28px 0 10px; padding-bottom: 4px; border-bottom: 1px solid var(--rule); font-size: 18px; }
.violation h2 { color: var(--red); }
h3 { margin: 16px 0 4px; font-size: 14px; }
p, ol, ul { margin: 4px 0; }
li { overflow-wrap: anywhere; }
.about, .aside, dt, th { color: var(--soft); font-size: 13px; font-weight: 400; }
.figures { display: flex; flex-wrap: wrap; gap: 8px 36px; margin: 0 0 12px; }
dd { margin: 0; font-size: 20px; font-weight: 600; font-variant-numeric: tabular-nums; }
.small dd { font-size: 15px; }
.reason { white-space: pre-wrap; }
.scope { display: grid; grid-template-columns: max-content 1fr; align-items: baseline; gap: 1px 14px; margin: 8px 0 12px; }
header .scope { margin-bottom: 0; }
.scope dd { font-size: 14px; font-weight: 400; overflow-wrap: anywhere; }
.files a { margin-right: 12px; }
.lead { font-size: 17px; }
progress { width: 100%; accent-color: var(--verdict); }
.pair { display: flex; flex-wrap: wrap; gap: 0 40px; }
.pair > div { max-width: 100%; overflow-x: auto; }
table { border-collapse: collapse; font-size: 14px; }
th, td { padding: 3px 16px 3px 0; border-bottom: 1px solid var(--rule); text-align: left; vertical-align: top; }
.number { text-align: right; white-space: nowrap; font-variant-numeric: tabular-nums; }
.row { max-width: 16em; white-space: normal; overflow-wrap: anywhere; }
.wide { width: 100%; }
mark { margin-right: -6px; padding: 1px 6px; border-radius: 3px; background: var(--red); color: var(--paper); font-weight: 600; }
pre { margin: 4px 0 8px; padding: 8px 12px; background: var(--panel); font-size: 13px; white-space: pre-wrap; overflow-wrap: anywhere; }
details { margin-top: 28px; }
summary { cursor: pointer; font-weight: 600; }
.charts { display: grid; grid-template-columns: repeat(auto-fill, minmax(min(420px, 100%), 1fr)); align-items: end; gap: 14px 20px; margin-top: 12px; }
figure { margin: 0; }
figcaption { font-size: 13px; overflow-wrap: anywhere; }
figcaption span { margin-left: 8px; color: var(--soft); font-size: 12px; white-space: nowrap; }
svg { display: block; }
.shared { position: absolute; width: 0; height: 0; }
text { fill: var(--soft); font-size: 11px; }
.grid { stroke: var(--rule); }
.series { fill: none; stroke: var(--colour); stroke-width: 1.8; stroke-linejoin: round; }
.s0 { --colour: #2374c6; }
.s1 { --colour: #d9650b; stroke-dasharray: 7 3; }
.s2 { --colour: #159a74; stroke-dasharray: 3 3; }
.s3 { --colour: #b04fc2; stroke-dasharray: 2 5; }
.swatch { display: inline-block; width: 12px; height: 12px; margin: 0 5px -1px 2px; }
.swatch.line { height: 3px; margin-bottom: 3px; background: var(--colour); }
.swatch.fault, .swatch.pause { outline: 1px solid var(--rule); }
.swatch.alarm { width: 2px; background: var(--red); }
.fault { fill: var(--fault); background: var(--fault); }
.pause { fill: var(--pause); background: var(--pause); }
.alarm { stroke: var(--red); stroke-width: 1.5; }
.outage { stroke: var(--ink); stroke-width: 4; }
.swatch.outage { height: 4px; margin-bottom: 2px; background: var(--ink); }
.missed { color: var(--red); font-weight: 600; }
.toned { color: var(--verdict); font-weight: 600; }
.scroll { max-width: 100%; overflow-x: auto; }
.tall { max-height: 24em; overflow-y: auto; white-space: nowrap; }
.name { min-width: 9em; overflow-wrap: anywhere; }
#events td:last-child { overflow-wrap: anywhere; }
.timeline td { overflow-wrap: anywhere; }
.timeline td:nth-child(2) { white-space: nowrap; }
.is-log .wide { color: var(--soft); font: 12px/1.5 ui-monospace, monospace; }
.is-fault { background: var(--fault); }
.is-pause { background: var(--pause); }
.is-alarm { color: var(--red); font-weight: 600; }
@media (max-width: 700px) {
  h1 { font-size: 18px; }
  .scope { grid-template-columns: 1fr; }
  .timeline, .timeline tbody { display: block; }
  .timeline tr { display: flex; flex-wrap: wrap; padding: 3px 0; border-bottom: 1px solid var(--rule); }
  .timeline td { padding: 0 8px 0 0; border: 0; }
  body { padding: 12px; }
  header { padding: 10px 12px; }
  .pair > div { width: 100%; }
  .accounts tr:first-child { display: none; }
  .accounts, .accounts tbody, .accounts tr { display: block; }
  .accounts tr { margin-bottom: 10px; }
  .accounts td { display: flex; justify-content: space-between; gap: 16px; max-width: none; padding-right: 6px; }
  .accounts td::before { content: attr(data-label); color: var(--soft); font-size: 13px; }
  .transfers td, #checked td { padding-right: 8px; overflow-wrap: anywhere; white-space: normal; }
  #checked td:first-child { white-space: nowrap; }
  .transfers td:last-child { width: 35%; }
}
</style>
