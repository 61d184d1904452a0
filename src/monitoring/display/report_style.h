// The style sheet of the HTML report.
#pragma once

namespace epocharray::monitoring {

/// The colours of the uses are Okabe and Ito's, which the colour-blind can tell apart.
constexpr const char* kReportStyle = R"(
:root { color-scheme: light dark; --ink: #1c2330; --faint: #667085; --line: #e2e6ec;
        --page: #f5f6f8; --card: #fff }
@media (prefers-color-scheme: dark) {
  :root { --ink: #e6e9ef; --faint: #98a2b3; --line: #303848; --page: #11151c; --card: #1a202b } }
body { font: 14px/1.45 system-ui, sans-serif; color: var(--ink); background: var(--page);
       max-width: 1180px; margin: 20px auto; padding: 0 16px }
header, section { background: var(--card); border: 1px solid var(--line); border-radius: 10px;
                  padding: 18px 22px; margin-bottom: 16px; min-width: 0 }
header, .pair { display: flex; flex-wrap: wrap; gap: 0 16px }
header { gap: 22px }
header > div, .pair > :last-child { flex: 2 1 480px; min-width: 0 }
.pair > :first-child { flex: 1 1 280px }
header img { width: 440px; max-width: 100%; border-radius: 8px; align-self: flex-start }
h1, h2 { margin: 0; font-size: 17px }
h1 { font-size: 24px }
h1 span { font-size: 13px; vertical-align: middle; padding: 3px 10px; border-radius: 12px;
          color: #fff; background: #667085 }
h1 .succeeded { background: #00805d }
h1 .failed { background: #c4320a }
.note { color: var(--faint); margin: 2px 0 14px }
code, pre { font: 12px/1.5 ui-monospace, monospace; overflow-wrap: anywhere }
pre { white-space: pre-wrap; background: var(--page); padding: 10px 12px; border-radius: 6px;
      max-height: 16em; overflow: auto }
.tiles { display: grid; grid-template-columns: repeat(auto-fit, minmax(165px, 1fr)); gap: 14px;
         margin-top: 16px; color: var(--faint) }
.tiles b { display: block; font-size: 21px; color: var(--ink) }
.timeline, .bar { display: flex }
.timeline > div { min-width: 0 }
.timeline > div > div { display: flex; flex-direction: column-reverse; height: 190px;
                        clip-path: inset(0 .5px) }
.timeline span { display: block; height: 2.6em; padding: 3px 2px 0; font-size: 11px;
                 line-height: 1.25; text-align: center; overflow: hidden; color: var(--faint) }
.legend { display: flex; flex-wrap: wrap; gap: 4px 20px; margin-top: 10px }
.legend i { display: inline-block; width: 11px; height: 11px; border-radius: 2px;
            margin-right: 6px }
.bar { height: 14px; min-width: 1px }
i.computing { background: #0072b2 }
i.reads { background: #e69f00 }
i.claims { background: #cc79a7 }
i.writes { background: #f0e442 }
i.others { background: #aab2bf }
i.sync { background: #009e73 }
i.lost { background: #d55e00 }
i.user { background: #0072b2 }
i.kernel { background: #56b4e9 }
i.interrupts { background: #e69f00 }
i.foreign { background: #cc79a7 }
i.stolen { background: #d55e00 }
i.idle { background: #aab2bf }
.scroll { overflow-x: auto }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums }
th { color: var(--faint); font-weight: normal }
th, td { padding: 4px 0 4px 14px; text-align: right; white-space: nowrap;
         border-bottom: 1px solid var(--line) }
tr > :first-child { padding-left: 0; text-align: left }
.plain td:first-child { white-space: normal }
.phases td:nth-child(2) { width: 40%; min-width: 120px }
)";

}  // namespace epocharray::monitoring
