<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10">
  <PmtRtr>
    <GrpHdr>
      <MsgId>GOLDEN-04</MsgId>
      <CreDtTm>2025-01-04T11:05:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>RETURN-1</RtrId>
      <OrgnlGrpInf><OrgnlMsgId>GOLDEN-2</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
      <OrgnlEndToEndId>E2E-3</OrgnlEndToEndId>
      <OrgnlUETR>3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908</OrgnlUETR>
      <OrgnlIntrBkSttlmAmt Ccy="EUR">125.50</OrgnlIntrBkSttlmAmt>
      <RtrdIntrBkSttlmAmt Ccy="EUR">100.00</RtrdIntrBkSttlmAmt>
      <InstgAgt><FinInstnId><BICFI>GLDBZZ00</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>GLDAZZ00</BICFI></FinInstnId></InstdAgt>
      <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
