<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>EXAMPLE-0008</MsgId>
      <CreDtTm>2027-01-04T09:15:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>ORDER-4471</EndToEndId>
        <UETR>3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">125.50</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Müller &amp; Töchter</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>BKAAZZ00</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BKABZZ00XXX</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Harbor Supplies</Nm></Cdtr>
      <RmtInf><Ustrd>Order 4471</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
